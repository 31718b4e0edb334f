package gateway

import "net/http"

var cacheNever = []string{"no-store"}

// forbidCachingByDefault makes a response "no-store" unless handler states otherwise. A redirect of http.ServeMux repeats the
// query, which can hold a token.
func forbidCachingByDefault(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header()["Cache-Control"] = cacheNever
		handler.ServeHTTP(writer, request)
	})
}

// forbidCachingOfErrors is for a handler that calls http.ServeContent, whose 412 keeps Cache-Control, and whose 416 loses it.
func forbidCachingOfErrors(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(uncachedErrorWriter{writer}, request)
	})
}

type uncachedErrorWriter struct{ http.ResponseWriter }

func (w uncachedErrorWriter) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.Header()["Cache-Control"] = cacheNever
	}
	w.ResponseWriter.WriteHeader(status)
}
