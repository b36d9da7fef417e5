<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.factd</groupId>
    <artifactId>factd-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>factd-server</artifactId>
  <description>A node as a process: threads, sockets, files and metrics.</description>
  <dependencies>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-netty</artifactId>
    </dependency>
  </dependencies>
</project>
