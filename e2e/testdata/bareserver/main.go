// Command bareserver is the reference for the gateway benchmarks. It prints its
// address, and answers every request with the bytes of its standard input.
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
)

func main() {
	body, err := io.ReadAll(os.Stdin)
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(listener.Addr())
	// Without these headers net/http would sniff the type and use chunked encoding, which is slower.
	contentType, contentLength := []string{"video/mp4"}, []string{strconv.Itoa(len(body))}
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header()["Content-Type"], writer.Header()["Content-Length"] = contentType, contentLength
		_, _ = writer.Write(body)
	})))
}
