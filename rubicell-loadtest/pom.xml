<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.rubicell</groupId>
    <artifactId>rubicell</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>rubicell-loadtest</artifactId>
  <description>Simulated batteries, operator feed and workloads</description>
  <dependencies>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-verifier</artifactId>
    </dependency>
    <dependency>
      <groupId>com.rubicell</groupId>
      <artifactId>rubicell-node</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
      <version>2.20.0</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
