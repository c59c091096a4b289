package com.rubicell.settler.signing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyDirectoryTest {
  @Test
  void keepsADeletedKeyOnlyWhileOneOfItsSealsIsUnfinished(@TempDir Path directory)
      throws IOException {
    NodeId settler = NodeId.parse("settler-0");
    SigningKey oldKey = SigningKey.generate(new SecureRandom());
    Path oldFile = Files.writeString(directory.resolve(SigningKey.FILE_NAME), oldKey.toPem());
    var trustFile =
        new TrustFile(
            "test", 1, List.of(TrustedKey.createUnbounded(settler, oldKey.getVerificationKey())));
    var keys = new KeyDirectory(settler, directory);
    Files.writeString(directory.resolve(TrustFile.FILE_NAME), keys.addKey(trustFile, 10).format());
    keys.retainKeys(keys.loadKeys(), 9);

    Files.delete(oldFile);
    keys.retainKeys(keys.loadKeys(), 9);
    assertTrue(keys.loadKeys().findSigningKey(9).isPresent());

    keys.retainKeys(keys.loadKeys(), 10);
    assertEquals(1, keys.loadKeys().signingKeys().size());
    assertTrue(keys.loadKeys().findSigningKey(10).isPresent());
  }
}
