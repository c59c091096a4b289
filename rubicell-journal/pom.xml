<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rubicell</groupId>
    <artifactId>rubicell</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>rubicell-journal</artifactId>
  <description>Entry format, hash chain and segment reader</description>
  <dependencies>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
