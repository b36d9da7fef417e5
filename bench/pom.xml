<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.factd</groupId>
    <artifactId>factd-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>factd-bench</artifactId>
  <description>The workload runner behind factd bench and factd verify.</description>
  <dependencies>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-worker</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-launcher</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
