<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rubicell</groupId>
    <artifactId>rubicell</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>rubicell-audit</artifactId>
  <description>Unattended download and verification of statements</description>
  <dependencies>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-verifier</artifactId>
    </dependency>
  </dependencies>
</project>
