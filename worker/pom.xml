<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.factd</groupId>
    <artifactId>factd-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>factd-worker</artifactId>
  <description>The Java worker SDK.</description>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.factd</groupId>
      <artifactId>factd-client</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
