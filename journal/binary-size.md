# The size of the binary

The binary grew from 42.7 MB in release 0.3.0 to 84.7 MB. Release 0.4.0 links three large libraries: Pebble, the AWS SDK for backups, and Reed-Solomon's assembly.
`go build -ldflags=-dumpdep` shows a second cause: kong, the command line parser, finds methods by name at run time, so the linker keeps every exported method of every type that reaches an interface.

Each row is one build for linux/amd64, with only that change.

| Change | MB | Cost |
|---|---|---|
| None | 84.7 | |
| A stub instead of the S3 backup target | 76.6 | Our own S3 client, with its signatures and retries |
| A copy of kong with constant method names | 65.0 | A fork of kong, or another parser. That copy only served for the measurement |
| `-ldflags=-w` | 68.2 | No debugger, and no analysis of core dumps |
| `-ldflags=-s` | 59.4 | Also no symbols for `perf` |

The first guess was the SDK alone, which explains a fifth of the growth. We changed nothing: the package has 36 MB, and a process loads only the pages that it uses.
