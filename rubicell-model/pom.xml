<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rubicell</groupId>
    <artifactId>rubicell</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>rubicell-model</artifactId>
  <description>Domain entries and codecs</description>
  <dependencies>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
