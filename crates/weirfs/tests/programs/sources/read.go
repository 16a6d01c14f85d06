// read-go WAY FILE: copies FILE to standard output.
package main

import (
	"bufio"
	"io"
	"os"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	path := os.Args[2]
	switch os.Args[1] {
	case "ReadFile":
		must(os.Stdout.Write(must(os.ReadFile(path))))
	case "Copy":
		must(io.Copy(os.Stdout, must(os.Open(path))))
	case "bufio":
		must(os.Stdout.Write(must(io.ReadAll(bufio.NewReader(must(os.Open(path)))))))
	default:
		panic("no such way")
	}
}
