package pgguard

import (
	"regexp"
	"strings"
)

// endsTransaction reports whether any statement of the SQL ends a transaction. Inside a transaction block only a
// top-level statement can, so its first words decide. backslashes is for a server whose plain strings have escapes.
func endsTransaction(sql string, backslashes bool) bool {
	// first has the first tokens of the statement that is being read.
	first := make([]string, 0, 3)
	inEscapeString := false
	for sql = skipSpace(sql); sql != ""; sql = skipSpace(sql) {
		n := 1
		switch {
		case sql[0] == '\'':
			// A string that follows another is its continuation.
			n = lengthOfString(sql, backslashes || inEscapeString)
		case sql[0] == '"':
			n = lengthThrough(sql, 1, `"`)
		case sql[0] == '$':
			if tag := dollarTag.FindString(sql); tag != "" {
				n = lengthThrough(sql, len(tag), tag)
			}
		case beginsWord(sql[0]):
			for n < len(sql) && (beginsWord(sql[n]) || sql[n] == '$' || sql[n] >= '0' && sql[n] <= '9') {
				n++
			}
		}
		token := sql[:n]
		sql = sql[n:]
		inEscapeString = inEscapeString && token[0] == '\'' || is(token, "E") && strings.HasPrefix(sql, "'")
		switch {
		case token != ";" && len(first) < cap(first):
			first = append(first, token)
		case token == ";" && isEnding(first):
			return true
		case token == ";":
			first = first[:0]
		}
	}
	return isEnding(first)
}

func isEnding(first []string) bool {
	has := func(at int, keyword string) bool { return at < len(first) && is(first[at], keyword) }
	verb := has(0, "COMMIT") || has(0, "END") || has(0, "ABORT") || has(0, "ROLLBACK") && !has(2, "TO")
	// With another second token it is ROLLBACK TO, or not SQL: pgx also takes a statement's name, such as end-session.
	rest := len(first) == 1 || has(1, "WORK") || has(1, "TRANSACTION") || has(1, "AND") || has(1, "PREPARED")
	return verb && rest || has(0, "PREPARE") && has(1, "TRANSACTION")
}

func is(token, keyword string) bool { return strings.EqualFold(token, keyword) }

var dollarTag = regexp.MustCompile(`^\$([A-Za-z_[:^ascii:]][\w[:^ascii:]]*)?\$`)

func beginsWord(b byte) bool { return b|0x20 >= 'a' && b|0x20 <= 'z' || b == '_' || b >= 0x80 }

// lengthThrough returns where the next end, at or after from, is over.
func lengthThrough(sql string, from int, end string) int {
	if at := strings.Index(sql[from:], end); at >= 0 {
		return from + at + len(end)
	}
	return len(sql)
}

func lengthOfString(sql string, backslashes bool) int {
	n := 1
	for ; n < len(sql) && sql[n] != '\''; n++ {
		if backslashes && sql[n] == '\\' {
			n++
		}
	}
	return min(n+1, len(sql))
}

// skipSpace skips comments too, which nest.
func skipSpace(sql string) string {
	for depth := 0; sql != ""; {
		switch {
		case strings.HasPrefix(sql, "/*"):
			depth, sql = depth+1, sql[2:]
		case depth > 0 && strings.HasPrefix(sql, "*/"):
			depth, sql = depth-1, sql[2:]
		case depth > 0 || sql[0] <= ' ':
			sql = sql[1:]
		case strings.HasPrefix(sql, "--"):
			end := strings.IndexAny(sql, "\r\n")
			if end < 0 {
				return ""
			}
			sql = sql[end:]
		default:
			return sql
		}
	}
	return sql
}
