<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rubicell</groupId>
    <artifactId>rubicell</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>rubicell-node</artifactId>
  <description>Wiring of each role and the local cluster launcher</description>
  <dependencies>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-settler</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
