package s3xml

import (
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const maxCORSRuleCount = 100

var corsMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

// DecodeCORS decodes a CORSConfiguration.
func DecodeCORS(source io.Reader) ([]*schema.CorsRule, error) {
	return decodeDocument(source, "CORSConfiguration", func(root *element) (rules []*schema.CorsRule) {
		for _, e := range root.listBoundedChildren("CORSRule", maxCORSRuleCount) {
			rules = append(rules, readCORSRule(e))
		}
		return rules
	})
}

func readCORSRule(e *element) *schema.CorsRule {
	rule := &schema.CorsRule{
		Id:             e.getChild("ID").getText(),
		AllowedOrigins: listTokens(e.listBoundedChildren("AllowedOrigin", schema.MaxItemCount)),
		AllowedMethods: listTokens(e.listBoundedChildren("AllowedMethod", schema.MaxItemCount)),
		AllowedHeaders: listTokens(e.listChildren("AllowedHeader")),
		ExposedHeaders: listTokens(e.listChildren("ExposeHeader")),
	}
	if maxAge := e.getChild("MaxAgeSeconds"); maxAge != nil {
		rule.MaxAgeSeconds = new(uint32(maxAge.getNumber(31)))
	}
	for _, method := range rule.AllowedMethods {
		if !slices.Contains(corsMethods, method) {
			e.recordError(s3error.InvalidRequest, "AllowedMethod is %.100q, expected one of %v", method, corsMethods)
		}
	}
	for _, pattern := range slices.Concat(rule.AllowedOrigins, rule.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			e.recordError(s3error.InvalidRequest, "the pattern %.100q has more than one wildcard", pattern)
		}
	}
	return rule
}

func listTokens(elements []*element) (tokens []string) {
	for _, e := range elements {
		tokens = append(tokens, e.getToken())
	}
	return tokens
}

// EncodeCORS is the inverse of DecodeCORS.
func EncodeCORS(rules []*schema.CorsRule) *Writer {
	w := NewWriter("CORSConfiguration")
	addTexts := func(name string, texts []string) {
		for _, text := range texts {
			w.AddText(name, text)
		}
	}
	for _, rule := range rules {
		w.OpenElement("CORSRule").AddOptionalText("ID", rule.Id)
		addTexts("AllowedOrigin", rule.AllowedOrigins)
		addTexts("AllowedMethod", rule.AllowedMethods)
		addTexts("AllowedHeader", rule.AllowedHeaders)
		addTexts("ExposeHeader", rule.ExposedHeaders)
		if rule.MaxAgeSeconds != nil {
			w.AddNumber("MaxAgeSeconds", uint64(*rule.MaxAgeSeconds))
		}
		w.CloseElement()
	}
	return w
}
