<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.factd</groupId>
    <artifactId>factd-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>factd-core</artifactId>
  <description>The state machines of a node, free of I/O, threads and clocks.</description>
  <dependencies>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
