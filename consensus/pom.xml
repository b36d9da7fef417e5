<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.factd</groupId>
    <artifactId>factd-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>factd-consensus</artifactId>
  <description>The interface to a replicated log, free of I/O, threads and clocks.</description>
</project>
