version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - intrange
    - misspell
    - nilnesserr
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # Each group of packages imports only the listed parts of this module.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &project
            - pkg: github.com/mosaic-lens/smalti/
              desc: imports follow the layers in docs/architecture.md
          allow:
            - github.com/mosaic-lens/smalti/internal/base
        net:
          list-mode: lax
          files: ["**/internal/net/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/net
            - github.com/mosaic-lens/smalti/internal/cluster/fileid
            - github.com/mosaic-lens/smalti/internal/api/httpapi
            - github.com/mosaic-lens/smalti/internal/process/accesslog
        log:
          list-mode: lax
          files: ["**/internal/log/**", "!**/internal/log/simulator/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/log
            - github.com/mosaic-lens/smalti/internal/net/rpc
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/net/rpc
            - github.com/mosaic-lens/smalti/internal/log/history
        erasure:
          list-mode: lax
          files: ["**/internal/erasure/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/erasure
        disk:
          list-mode: lax
          files: ["**/internal/disk/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/disk
            - github.com/mosaic-lens/smalti/internal/erasure/shard
            - github.com/mosaic-lens/smalti/internal/log/history
        process:
          list-mode: lax
          files: ["**/internal/process/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/net
            - github.com/mosaic-lens/smalti/internal/process
            - github.com/mosaic-lens/smalti/internal/api/httpapi
        api:
          list-mode: lax
          files: ["**/internal/api/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/net
            - github.com/mosaic-lens/smalti/internal/process
            - github.com/mosaic-lens/smalti/internal/api
            - github.com/mosaic-lens/smalti/internal/disk/readcache
            - github.com/mosaic-lens/smalti/internal/index/content
            - github.com/mosaic-lens/smalti/internal/index/indexclient
            - github.com/mosaic-lens/smalti/internal/index/names
            - github.com/mosaic-lens/smalti/internal/index/schema
            - github.com/mosaic-lens/smalti/client
        meta:
          list-mode: lax
          files: ["**/internal/meta/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/net
            - github.com/mosaic-lens/smalti/internal/log
            - github.com/mosaic-lens/smalti/internal/process
            - github.com/mosaic-lens/smalti/internal/meta
            - github.com/mosaic-lens/smalti/internal/index/indexrpc
            - github.com/mosaic-lens/smalti/internal/api/httpapi
            - github.com/mosaic-lens/smalti/internal/disk/catalog
            - github.com/mosaic-lens/smalti/internal/erasure/codec
            - github.com/mosaic-lens/smalti/internal/disk/storage
        volume:
          list-mode: lax
          files: ["**/internal/volume/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/net
            - github.com/mosaic-lens/smalti/internal/process
            - github.com/mosaic-lens/smalti/internal/disk
            - github.com/mosaic-lens/smalti/internal/erasure
            - github.com/mosaic-lens/smalti/internal/volume
            - github.com/mosaic-lens/smalti/internal/log/history
            - github.com/mosaic-lens/smalti/internal/api/httpapi
            - github.com/mosaic-lens/smalti/internal/api/blobapi
            - github.com/mosaic-lens/smalti/internal/seaweed/serve
        seaweed:
          list-mode: lax
          files: ["**/internal/seaweed/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/net
            - github.com/mosaic-lens/smalti/internal/seaweed
            - github.com/mosaic-lens/smalti/internal/api/blobapi
            - github.com/mosaic-lens/smalti/internal/disk/storage
            - github.com/mosaic-lens/smalti/internal/volume/metaclient
            - github.com/mosaic-lens/smalti/internal/volume/deletion
            - github.com/mosaic-lens/smalti/internal/volume/read
            - github.com/mosaic-lens/smalti/internal/volume/replica
            - github.com/mosaic-lens/smalti/client
        index:
          list-mode: lax
          files: ["**/internal/index/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/net
            - github.com/mosaic-lens/smalti/internal/log
            - github.com/mosaic-lens/smalti/internal/process
            - github.com/mosaic-lens/smalti/internal/api/httpapi
            - github.com/mosaic-lens/smalti/internal/index
            - github.com/mosaic-lens/smalti/internal/api/httpapi
            - github.com/mosaic-lens/smalti/client
        backup:
          list-mode: lax
          files: ["**/internal/backup/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/backup
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/erasure/image
            - github.com/mosaic-lens/smalti/internal/index
            - github.com/mosaic-lens/smalti/internal/net/rpc
            - github.com/mosaic-lens/smalti/internal/seaweed/needlemap
            - github.com/mosaic-lens/smalti/client
        client:
          list-mode: lax
          files: ["${base-path}/client/**", "!$test"]
          deny: *project
          allow:
            - github.com/mosaic-lens/smalti/internal/base
            - github.com/mosaic-lens/smalti/internal/cluster
            - github.com/mosaic-lens/smalti/internal/net
        pure:
          files: ["**/internal/log/consensus/**", "**/internal/cluster/replicaset/**", "**/internal/volume/copystate/**", "**/internal/volume/retention/**", "**/internal/index/names/**", "**/internal/index/schema/**", "!$test"]
          deny:
            - {pkg: "context$", desc: "a pure package has no goroutine or I/O"}
            - {pkg: "net$", desc: "a pure package has no goroutine or I/O"}
            - {pkg: "os$", desc: "a pure package has no goroutine or I/O"}
            - {pkg: "sync$", desc: "a pure package has no goroutine or I/O"}
            - {pkg: "github.com/mosaic-lens/smalti/internal/net", desc: "a pure package has no goroutine or I/O"}
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: '^storage\.(Replace|ReplicaStore\.(Erase|Discard|DiscardCopies|Delete|StartDelete|PersistDelete|ReleaseUnscannedRanges))$'
          msg: an erasure needs retention.CanErase; the files that call both are excluded in .golangci.yml
        - pattern: '^shardstore\.Store\.RemoveShard$'
          msg: an erasure needs retention.CanErase; the files that call both are excluded in .golangci.yml
    misspell:
      locale: US
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      - linters: [forbidigo]
        path: '_test\.go$|^benchmarks/|^internal/disk/storage/|^internal/volume/(reclaim/erase|shards/erase|repair/repair|replica/open_files|deletion/(drop|persist)|maintenance/(compare|reconcile))\.go$'
    presets:
      - std-error-handling # Close, Flush, Remove and printing

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/mosaic-lens/smalti

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
