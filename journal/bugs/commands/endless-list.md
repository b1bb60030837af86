# An endless list from one validator hung `fetch_all`

**Found by** a model that wrote none of the product. A validator answered every page of offers with one item and a `next_cursor`. `market assign` was still running after 593 pages.

**Cause.** Each page failed over alone, and a page that arrives is a success. The only limit was 1 GiB of items.

**Fix.** A whole list from one validator is one attempt of `fetch_from_any`, so it gets a deadline and a competing copy. All unfinished lists share 1 GiB.

**Rejected.** Refusing short pages does not stop a liar with full ones. Asking a different validator for each page always ends, but lets any one liar cut the list, even when the user has chosen an honest validator.

**Tests.** `endless_list_is_replaced_even_by_validators_that_failed_at_first`, `endless_lists_of_all_validators_end_in_an_error`. The same kind in streams: `stream_that_floods_comments_is_replaced`.

**Script.** The command ends with exit code 0. The control passes.

**Cost.** If a validator fails in the middle of a list, the next one starts from the first page. A dripping validator costs about 2 s.
