/**
 * Every use of SOFAJRaft beyond its public API and its extension points. LibraryInternalsTest fails
 * if an upgrade changes a class that this package relies on, and ArchitectureTest keeps such uses
 * here. journal/consensus-library.md gives the reasons for each.
 */
package dev.factd.raft.jraft;
