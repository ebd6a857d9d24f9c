# Deciding that an S3 body is whole

## Problem

The library stacks different readers for a signed header, a presigned URL, an anonymous request and a form. Release 0.5.0 checked their results case by case,
and [each review found another case](bugs/s3/truncated-or-framed-body-was-stored.md) in which `io.EOF` did not mean that the body was verified.

## Options

| Option | Outcome |
| --- | --- |
| Compare the bytes read with `Content-Length` | Insufficient: a body without its final chunk can have a matching length |
| Decode signed chunks in the gateway | It needs the signing key and the seed signature, which the library does not expose, and would be a second SigV4 |
| Put a reader below the library's, and one above | Chosen |

## Design

`rawBody` replaces fasthttp's stream, so every reader of the library draws from it. It turns a short body and a timeout into S3 errors.
If the request announces framing, it never returns `io.EOF`. A decoder's `io.EOF` can then only come from the final chunk, after its signature and trailer.

`openContent` is the only source of an object's or a part's bytes. It refuses any announcement of framing or a trailer unless the library has stacked a decoder for it.
At `io.EOF` it compares the length, reads the HTTP body to its end, and verifies each digest that the library skips.
The extents are submitted to the index only after that.

A form's bytes are recorded while the library reads its fields. `mime/multipart` then parses them again, and replaces the library's reader of the file.
The library still verifies the signature, the policy and the range of sizes.

## What failed

To refuse every `x-amz-decoded-content-length` that differs from the length of a plain body broke two of the library's tests, because S3 ignores a larger one. Only a smaller one implies framing.
