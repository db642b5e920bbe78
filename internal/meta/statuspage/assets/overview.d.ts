// The JSON of /cluster/overview, as far as the page reads it. 64-bit integers of protobuf messages are strings.

interface Overview {
  clusterId: string; address: string; isCurrent: boolean;
  uploads: Verdict; reads: Verdict; data: Verdict; problems: string[]; warnings: string[]; racks: RackSummary[];
  metadata: MetadataNode[]; index: IndexNode[]; storage: ClusterStatus; serverStates: Record<string, Verdict>;
}
interface Verdict { level: "ok" | "warning" | "failing" | "unknown"; summary: string }
interface MetadataNode { index: number; address: string; revoked: boolean; chosenIndex: number; report: NodeReport | null }
interface IndexNode { address: string; state: string; cause: string; appliedSequence: number; version: string; zone: string }
interface RackSummary {
  zone: string; rack: string; maintenanceCount: number; unreachableCount: number; isolatedCount: number; readyCount: number;
  maintenanceEndUnix: number; lastMaintenanceEndUnix: number; capacityBytes: number; usableBytes: number; zoneUsableBytes: number;
}
interface NodeReport {
  version: string; zone: string; notReady: string; appliedIndex: number; walBytes: number; unixMilli: number;
  counters: Record<string, number>; commitLatency: Bucket[]; commitCount: number;
}
interface Bucket { seconds: number; count: number }
interface ClusterStatus {
  servers: ServerStatus[]; failureDomain: string; redundancy: { noCopyVolumeCount: string } | null;
  liveFileCount: string; missingCopyCount: string; unavailableCopyCount: string; freeBytes: string; storedBytes: string; garbageBytes: string;
  writableVolumeCount: string; drainingVolumeCount: string; sealedVolumeCount: string;
  moveCount: number; moves: Move[]; compactionCount: number; compactions: Compaction[];
  rebalancing: boolean; repairPaused: boolean; compactionPaused: boolean; encoding: EncodingStatus | null; reclaim: ReclaimStatus | null;
}
interface ReclaimStatus { erasedBeforeUnixMilli: string; overdueDiskCount: number; absentDiskCount: number }
interface EncodingStatus { encodedVolumeCount: string; pendingVolumeCount: string; shardBytes: string; volumeCountsByTolerance: string[] }
interface ServerStatus { id: number; location: { address: string; zone: string }; rack: string; reachable: boolean; disks: DiskDetail[] }
interface DiskDetail { capacityBytes: string; freeBytes: string; replicaCount: number; missing: boolean; path: string; reason: string }
interface Move { volume: number; group: number; source: string; target: string; sizeBytes: string; copiedBytes: string }
interface Compaction { volume: number; server: string; sizeBytes: string; garbageBytes: string }
