package dev.factd.simulation.consensus;

/** The durable state of one replica. */
interface GroupFiles {
  GroupFiles copyFiles();
}
