<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rubicell</groupId>
    <artifactId>rubicell</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>rubicell-consensus</artifactId>
  <description>Deterministic replication and recovery</description>
  <dependencies>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
