module github.com/mosaic-lens/smalti/tools

go 1.26.8
