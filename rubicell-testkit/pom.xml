<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rubicell</groupId>
    <artifactId>rubicell</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>rubicell-testkit</artifactId>
  <description>Seeded scheduler, network and clocks for tests</description>
  <dependencies>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-core</artifactId>
    </dependency>
  </dependencies>
</project>
