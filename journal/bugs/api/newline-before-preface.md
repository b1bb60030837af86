# A newline before the HTTP/2 preface disabled the memory limits

**Found by** a model that wrote none of the product.

**How it showed.** A client without a credential sent `\n` and then the HTTP/2 preface on 600 connections. With 14 MB of input it grew a validator by 900 MiB, against a limit of 96.

**Cause.** Two parsers chose the protocol. Our frame tracker took the first byte that differs from the preface as HTTP/1 and stopped counting. The HTTP library skips empty lines first, and served HTTP/2.

**Fix.** The server reads the first bytes itself, decides once, and restricts the library to that protocol. Teaching the tracker to skip newlines would only have matched today's version of the library.

**Tests.** `http2_is_served_only_if_the_preface_is_the_first_input` failed before the fix. `only_the_whole_preface_selects_http2_however_the_input_is_split` covers the detection.
The original scenario now grows the node by 9 MiB, and its control without the newline by 60.

**A regression of the fix.** Another model, which read the change, found that the library's header timeout now started after the detection, so the first request of HTTP/1 had twice the time.
Both now share one deadline (`the_header_timeout_of_the_first_request_runs_from_the_connection`).

**Cost.** One more read of at most 24 bytes per connection. HTTP/2 after an empty line, which the protocol does not allow, is refused.
