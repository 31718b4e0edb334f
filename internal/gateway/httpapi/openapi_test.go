package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/gateway/playlist"
)

// loadOpenAPI returns the document with every object closed, so that an undocumented member fails validation.
var loadOpenAPI = sync.OnceValues(func() (*openapi3.T, error) {
	loader := openapi3.NewLoader()
	document, err := loader.LoadFromFile("../../../api/openapi.yaml")
	if err != nil {
		return nil, err
	}
	for _, schema := range document.Components.Schemas {
		closeObjects(schema)
	}
	return document, document.Validate(loader.Context)
})

func closeObjects(schema *openapi3.SchemaRef) {
	if schema == nil {
		return
	}
	closeObjects(schema.Value.Items)
	for _, property := range schema.Value.Properties {
		schema.Value.WithoutAdditionalProperties()
		closeObjects(property)
	}
}

// convertPattern returns the OpenAPI path of a route.
func convertPattern(pattern string) string {
	return strings.Replace(pattern, playlist.InitFileName, "{file}", 1)
}

// validateExchange checks the response, and the request if the server accepted it.
func validateExchange(request *http.Request, body string, response *httptest.ResponseRecorder) error {
	document, err := loadOpenAPI()
	if err != nil || request.Pattern == "/v1/" || request.Method == http.MethodHead || response.Code == http.StatusMethodNotAllowed {
		return err
	}
	path := convertPattern(request.Pattern)
	item := document.Paths.Value(path)
	if item.GetOperation(request.Method) == nil && response.Code == http.StatusUnauthorized {
		return nil
	}
	input := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: map[string]string{},
		Route: &routers.Route{Spec: document, PathItem: item, Operation: item.GetOperation(request.Method)},
		Options: &openapi3filter.Options{
			IncludeResponseStatus: true, SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc,
		},
	}
	if response.Code < http.StatusBadRequest {
		for offset, element := range strings.Split(path, "/") {
			input.PathParams[strings.Trim(element, "{}")] = strings.Split(request.URL.EscapedPath(), "/")[offset]
		}
		request.Body = io.NopCloser(strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		if err := openapi3filter.ValidateRequest(request.Context(), input); err != nil {
			return err
		}
	}
	return openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.Code, Header: response.Header(), Options: input.Options,
		Body: io.NopCloser(bytes.NewReader(response.Body.Bytes())),
	})
}

func TestOpenAPIListsExactlyTheRoutes(t *testing.T) {
	document, err := loadOpenAPI()
	require.NoError(t, err)
	served, documented := map[string]bool{}, map[string]bool{}
	for _, route := range routes {
		served[route.method+" "+convertPattern(route.path)] = true
	}
	for path, item := range document.Paths.Map() {
		for method := range item.Operations() {
			documented[method+" "+path] = true
		}
	}
	require.Equal(t, served, documented)
}

func TestEveryProblemCodeIsDocumented(t *testing.T) {
	document, err := loadOpenAPI()
	require.NoError(t, err)
	manual, err := os.ReadFile("../../../docs/api.md")
	require.NoError(t, err)
	var codes []any
	for code, status := range statusByCode {
		codes = append(codes, string(code))
		retry := map[bool]string{false: "no", true: "yes"}[status >= http.StatusInternalServerError]
		row := fmt.Sprintf("| `%s` | %d | %s |", code, status, retry)
		require.True(t, bytes.Contains(manual, []byte(row)), "docs/api.md has no row %s", row)
	}
	require.ElementsMatch(t, codes, document.Components.Schemas["Problem"].Value.Properties["code"].Value.Enum)
}

func TestValidationRejectsAnUndocumentedMember(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodGet, "/v1/titles", nil), httptest.NewRecorder()
	request.Pattern = "/v1/titles"
	response.Header().Set("Content-Type", "application/json")
	response.Body.WriteString(`{"titles": [{"id": "a", "name": "a", "extra": 1}], "next_cursor": ""}`)
	require.ErrorContains(t, validateExchange(request, "", response), `"extra"`)
}
