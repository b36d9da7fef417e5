# HTTP stored a null value as an empty one

**Found by** an independent tester (a model), as a lead.

**Symptom.** `POST /v1/write` with `"value": null` replaced a price by an empty value.

**Cause.** The JSON mapping treats null as an absent field.

**Fix.** A put refuses a null `value` or `value_base64`, unless it has the other. A second tester (a model) found that the first fix missed the latter.

**Cost.** A client that sends null for an empty value must send `""`.

**Test.** `HttpFramingTest.refusesANullOrMissingValue`.
