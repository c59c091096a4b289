<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.rubicell</groupId>
  <artifactId>rubicell-benchmarks-hivemq</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <description>The class path of HiveMQ. It has no parent, so that HiveMQ keeps its own library versions.</description>
  <dependencies>
    <dependency>
      <groupId>com.hivemq</groupId>
      <artifactId>hivemq-community-edition-embedded</artifactId>
      <version>2025.4</version>
    </dependency>
  </dependencies>
</project>
