# HTTP stored a null value as an empty one

**Found by** an independent tester (a model), as a lead.

**Symptom.** `POST /v1/write` with `"value": null` replaced a price by an empty value.

**Cause.** The JSON mapping treats null as an absent field.

**Fix.** A put refuses a null value, unless it has `value_base64`.

**Test.** `HttpFramingTest.refusesANullValue`.
