# A token's name was ignored, and a rotation dropped its holder

An independent test of the manual wrote names with parentheses, quotes, a colon or a decomposed accent, and a second comment below a name.
Each token counted as unnamed, so a rotation gave it no successor. The rotation also erased all comments.

**Cause.** A `# name:` line outside a narrow syntax was an ordinary comment, and any comment reset the name.

**Fix.** A name is any 64 printable characters, in NFC and without its quotes. Any other `# name:` line is an error. Only a token that is commented out resets a name.
The authority's files keep their comments. The processes' copies omit them, because a comment may be a former token.

**Tests.** `TestCommentNamesOnlyTheNextToken`, `TestInvalidNameIsRefused`, `TestCommentsSurviveRotationInTheAuthorityOnly` and `FuzzTokenFile`.
